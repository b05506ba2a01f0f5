# The image had no /tmp

The Parquet sink assembles its files for S3 under `$TMPDIR`, and the image is built from `scratch`. So it could write nothing from there. The image now has a `/tmp` that
belongs to its user, and the sink's error names `$TMPDIR`.

The cost is one more directory in the image, in which its user may write.

Test: `TestTheImageHasADirectoryToSpoolIn`. It reads the Dockerfile, since our tests have no Docker.
