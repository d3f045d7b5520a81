package io.anabranch.gateway.introspect;

import com.google.common.collect.ImmutableMap;
import io.anabranch.model.type.Type;

/**
 * The catalogs of what Anabranch does not have. They are empty, and tools read them all the same.
 */
final class AbsentFeatures {
  private static final Type TEXTS = Type.TEXT.array();
  private static final Type OIDS = Type.OID.array();

  static final ImmutableMap<String, SystemTable<?>> TABLES =
      ImmutableMap.<String, SystemTable<?>>builder()
          .put("pg_amop", SystemTable.empty().fixed("oid amopfamily", 0))
          .put("pg_amproc", SystemTable.empty().fixed("oid amprocfamily", 0))
          .put("pg_auth_members", SystemTable.empty().fixed("roleid member", 0))
          .put(
              "pg_collation",
              SystemTable.empty()
                  .fixed("oid collnamespace collowner collencoding", 0)
                  .nulls("collname"))
          .put(
              "pg_conversion",
              SystemTable.empty().fixed("oid connamespace conowner", 0).nulls("conname"))
          .put(
              "pg_db_role_setting",
              SystemTable.empty().fixed("setdatabase setrole", 0).nulls("setconfig", TEXTS))
          .put(
              "pg_default_acl",
              SystemTable.empty()
                  .fixed("oid defaclrole defaclnamespace", 0)
                  .nulls("defaclobjtype")
                  .nulls("defaclacl", TEXTS))
          .put(
              "pg_event_trigger",
              SystemTable.empty()
                  .fixed("oid evtowner evtfoid", 0)
                  .nulls("evtname evtenabled evtevent")
                  .nulls("evttags", TEXTS))
          .put(
              "pg_extension",
              SystemTable.empty()
                  .fixed("oid extnamespace extowner", 0)
                  .nulls("extname extversion")
                  .fixed("extrelocatable", false)
                  .nulls("extcondition", TEXTS)
                  .nulls("extconfig", OIDS))
          .put(
              "pg_foreign_data_wrapper",
              SystemTable.empty()
                  .fixed("oid fdwowner fdwhandler fdwvalidator", 0)
                  .nulls("fdwname")
                  .nulls("fdwacl fdwoptions", TEXTS))
          .put(
              "pg_foreign_server",
              SystemTable.empty()
                  .fixed("oid srvowner srvfdw", 0)
                  .nulls("srvname srvtype srvversion")
                  .nulls("srvacl srvoptions", TEXTS))
          .put(
              "pg_foreign_table",
              SystemTable.empty().fixed("ftrelid ftserver", 0).nulls("ftoptions", TEXTS))
          .put(
              "pg_inherits",
              SystemTable.empty()
                  .fixed("inhrelid inhparent inhseqno", 0)
                  .fixed("inhdetachpending", false))
          .put(
              "pg_init_privs",
              SystemTable.empty()
                  .fixed("objoid classoid objsubid", 0)
                  .nulls("privtype")
                  .nulls("initprivs", TEXTS))
          .put(
              "pg_language",
              SystemTable.empty()
                  .fixed("oid lanowner lanplcallfoid laninline lanvalidator", 0)
                  .nulls("lanname")
                  .fixed("lanispl lanpltrusted", false)
                  .nulls("lanacl", TEXTS))
          .put(
              "pg_largeobject_metadata",
              SystemTable.empty().fixed("oid lomowner", 0).nulls("lomacl", TEXTS))
          .put(
              "pg_operator",
              SystemTable.empty()
                  .fixed("oid oprnamespace oprowner oprleft oprright oprcode", 0)
                  .nulls("oprname oprkind"))
          .put(
              "pg_opfamily",
              SystemTable.empty().fixed("oid opfmethod opfnamespace opfowner", 0).nulls("opfname"))
          .put(
              "pg_partitioned_table",
              SystemTable.empty().fixed("partrelid", 0).nulls("partclass", Type.OIDVECTOR))
          .put(
              "pg_policies",
              SystemTable.empty()
                  .nulls("schemaname tablename policyname permissive roles cmd qual with_check"))
          .put(
              "pg_policy",
              SystemTable.empty()
                  .fixed("oid polrelid", 0)
                  .nulls("polname polqual polwithcheck polcmd")
                  .fixed("polpermissive", false)
                  .nulls("polroles", OIDS))
          .put(
              "pg_publication",
              SystemTable.empty()
                  .fixed("oid pubowner", 0)
                  .nulls("pubname")
                  .fixed(
                      "puballtables pubinsert pubupdate pubdelete pubtruncate pubviaroot", false))
          .put("pg_publication_namespace", SystemTable.empty().fixed("oid pnpubid pnnspid", 0))
          .put(
              "pg_publication_rel",
              SystemTable.empty()
                  .fixed("oid prpubid prrelid", 0)
                  .nulls("prqual")
                  .nulls("prattrs", Type.INT2VECTOR))
          .put("pg_range", SystemTable.empty().fixed("rngtypid rngsubtype rngmultitypid", 0))
          .put(
              "pg_seclabel",
              SystemTable.empty().fixed("objoid classoid objsubid", 0).nulls("provider label"))
          .put(
              "pg_seclabels",
              SystemTable.empty().fixed("objoid classoid objsubid", 0).nulls("provider label"))
          .put(
              "pg_shseclabel",
              SystemTable.empty().fixed("objoid classoid", 0).nulls("provider label"))
          .put(
              "pg_statistic_ext",
              SystemTable.empty()
                  .fixed("oid stxrelid stxnamespace stxowner stxstattarget", 0)
                  .nulls("stxname")
                  .nulls("stxkind", TEXTS))
          .put(
              "pg_subscription",
              SystemTable.empty()
                  .fixed("oid subdbid subowner", 0)
                  .nulls("subname subconninfo subslotname subsynccommit subtwophasestate")
                  .fixed("subenabled subbinary substream subdisableonerr", false)
                  .nulls("subpublications", TEXTS))
          .put(
              "pg_transform",
              SystemTable.empty().fixed("oid trftype trflang trffromsql trftosql", 0))
          .put(
              "pg_trigger",
              SystemTable.empty()
                  .fixed("oid tgrelid tgparentid tgconstraint tgfoid", 0)
                  .nulls("tgname tgenabled")
                  .fixed("tgisinternal", false))
          .put(
              "pg_ts_config",
              SystemTable.empty().fixed("oid cfgnamespace cfgowner cfgparser", 0).nulls("cfgname"))
          .put(
              "pg_ts_dict",
              SystemTable.empty()
                  .fixed("oid dictnamespace dictowner dicttemplate", 0)
                  .nulls("dictname dictinitoption"))
          .put(
              "pg_ts_parser",
              SystemTable.empty()
                  .fixed("oid prsnamespace prsstart prstoken prsend prsheadline prslextype", 0)
                  .nulls("prsname"))
          .put(
              "pg_ts_template",
              SystemTable.empty()
                  .fixed("oid tmplnamespace tmplinit tmpllexize", 0)
                  .nulls("tmplname"))
          .buildOrThrow();

  private AbsentFeatures() {}
}
