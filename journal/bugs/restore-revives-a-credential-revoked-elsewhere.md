# A restore brought back a credential that was revoked from another folder

**Found** by us, when backups were first tested. It was a known issue.

**How it showed.** Another operator revoked a user after the backup. After a restore, that user's credential worked again. So it did if the restore was run from an old copy of the cluster's folder.

**Cause.** Only the lost farm and that operator's folder knew.

**Fix.** A restore that cannot be sure [ends every person's credential](../revoked-stays-revoked.md).

**Test.** `a_restore_ends_every_credential_if_another_operator_may_have_revoked_one` and `a_restore_from_an_old_copy_of_the_folder_ends_every_credential` in `crates/cli/tests/cluster/team/revoked.rs`.
