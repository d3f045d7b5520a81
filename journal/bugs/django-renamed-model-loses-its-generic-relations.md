# A renamed Django model lost its generic relations

Found by independent model-run testing of 70dcf0bd. After `RenameModel` every command exited 0, and in production `bill.notes.all()` was empty.

**Cause.** `RenameModel` updates the model's row of `django_content_type`. That table and `auth_permission` were exempt from every guard, since Django fills them by itself. It only inserts what is missing.

**Fix.** Only inserts are exempt. In a migration session an update is an edit and a delete fails; on the ordinary URL both stop the request. The content type's update may pick its row by key, so it swaps in together with the table's new name.

**A first try failed.** An edit reports `UPDATE 0`, on which Django's `save()` raises "did not affect any rows". The gateway now counts the matching rows of this one small table first.

**What it left.** [Inserted permissions](django-migration-is-recorded-without-its-permission.md) stayed on the branch, and [a second rename](django-cannot-rename-two-models.md) failed.

**Tests.** `DataMigrationTest.aMigrationRenamesAContentTypeInProductionAndCannotDeleteOne`, and the script of this name.
