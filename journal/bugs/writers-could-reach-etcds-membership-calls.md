# Writers were let in to all of etcd's membership calls

**Symptom.** The test of every endpoint against every role failed: `/etcdserverpb.Cluster/MemberAdd` and its siblings
let in more roles than it allows.

**Cause.** client-go asks for `MemberList`, so control gained a stand-in for that service, and the rule for it named the
whole service. The other methods only answered `Unimplemented`, so nothing could be done through them yet.

**Fix.** The rule for writers names `MemberList` alone.

**Test.** `TestClusterWithTLS/EveryEndpointAnswersExactlyItsRoles`.
