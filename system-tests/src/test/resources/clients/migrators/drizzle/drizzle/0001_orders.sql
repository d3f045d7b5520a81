CREATE TABLE "orders" (
	"person_id" integer,
	"id" uuid DEFAULT gen_random_uuid(),
	"n" serial NOT NULL,
	"total" numeric(10, 2),
	CONSTRAINT "orders_person_id_id_pk" PRIMARY KEY("person_id","id")
);
