# An import advised the wrong role

**Found by** a tester of the operator's tools. With a consumer's certificate, `import` asked for a writer's. With that, it kept repeating a call that got 403.

**Cause.** Each refusal named the role for its own call, and the importer took any error for a passing one.

**Fix.** A 403 ends the import, and the error asks for an admin's certificate.

**Test.** `TestAnImportNamesTheRoleThatItNeeds`.
