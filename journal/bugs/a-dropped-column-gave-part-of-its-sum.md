# A column that was being dropped gave part of its sum

**Found by** a tester of the clients and connectors.

**Symptom.** After one of two partitions had dropped a column from an OpenSearch index, its sum was 125. It had been 200, and was to become nothing.

**Cause.** A drop rewrites the documents one by one, as a fill does, but only the columns of the new tables file got [a gate](../opensearch-new-columns.md).

**Fix.** A gate covers each searchable column that the file and any partition's progress disagree about. It used to go once all partitions had its columns, which is also true as a drop begins. So now it also waits until none is rewriting the table.
Taking the column out of the mapping is not possible in OpenSearch.

A tester of the fix found that OpenSearch refused the gate if a field alias or a `copy_to` named the column, and refused it a hidden alias. Such field aliases are now gated too, `copy_to` is left out, and `is_hidden` is copied.
Each try had also left an empty index behind, so a gate that cannot join a shown table's aliases is now deleted.

**Tests.** The stories `ColumnGivesNoPartOfItsRowsWhileItIsDropped`, `DropAllowsForTheUsersFieldsAndAliases` and `FailedChangeOfAliasesLeavesNoIndexBehind` of `TestOpenSearch`.

**Cost.** A drop has the costs of a gate, and needs the right to create one. An index of an earlier release still has none.
