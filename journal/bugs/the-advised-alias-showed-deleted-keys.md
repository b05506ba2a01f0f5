# The alias that the guide advised showed deleted keys

**Found by** a tester of the clients and connectors.

**Symptom.** An alias of two OpenSearch indexes counted seven documents for two rows, and found a deleted key.

**Cause.** The guide said to search several indexes through an alias of one's own. Such an alias must name the indexes themselves, and the guide did not say that it needs the filter which hides tombstones.

**Fix.** The guide advises listing the tables' aliases, and gives the whole request for an alias of one's own. The sink does not refuse an alias without the filter, since one may be meant to show tombstones.

**Test.** The story `GuidesAliasOfTwoTablesHasOnlyTheirRows` of `TestOpenSearch` sends the guide's request.

**Cost.** None.
