# The machine's role stood in for an AWS profile

A reader of the S3 library found it. A profile that had a `role_arn`, was misspelt or failed was passed over in silence, and the process then acted as the machine's role. `AWS_ENDPOINT_URL` was ignored, so a user of another service sent requests to Amazon.

**Fix.** The machine's role is taken only if the profile names no keys. Both variables for the endpoint count. A `role_arn` is refused, with the line that has the AWS command assume it: doing that here would take chains of roles, tokens and MFA, or the whole AWS SDK.
A profile's region is still not read, since the library asks the bucket for its own.

**Test.** `TestTheMachinesRoleDoesNotStandInForAProfile` and `TestTheEndpointIsTheFlagsOrElseTheEnvironments`.
