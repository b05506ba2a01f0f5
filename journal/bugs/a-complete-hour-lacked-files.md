# A complete hour lacked files

A manifest was created before its files were moved into `tables/`, and other engines may read an hour once the manifests have passed it. After a `kill -9`
in between, the files summed to 100 for 5,100 until the next start.

The manifest is now staged too. Creating it in `_staged/` decides the commit, the files move, and it appears in `manifests/` last. A stale copy could stage a
number again once that has left `_staged/`, so a commit counts only if the number is not in `manifests/` afterwards. A commit also looks for the manifest before it,
since a sink wrote on into a location that had been deleted, and a manifest is not published if a staged file has been lost.

It costs five more small requests for each commit. Asking readers to check `_staged/` themselves would have weakened the promise.

Tests: `TestWrongSumsInParquet/CompleteHourIsWholeUnderTables`, `TestManifestAppearsOnlyOnceItsFilesAreInPlace`, `TestLocationThatIsDeletedUnderTheSinkGetsNoManifest`.
