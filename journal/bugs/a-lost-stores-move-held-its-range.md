# A move that only a lost store had kept its range from electing a leader

**What happened.** A restarted replica heard from a peer of a move that was in that peer's log alone. That store was then lost, and so was the move's target.
The replica waited for a quorum of the move for ever, though two of its range's three voters were up. `rangefeed recover ranges` rightly found nothing to recover. One of 6,000 seeds of the simulation met this.

**The fix.** A replica ignores the move of a peer that is lost, if that move has no quorum without lost stores. It would have done the same after one more restart, which forgets the answer.
A first fix ignored every move that a lost peer had reported. An old disk could then have voted without hearing from the move's target, though that was merely down and had later commits.

**Tests.** `TestAMoveThatOnlyALostStoreHadHoldsNoRange` and `TestALostPeersMoveCountsWhileItHasAQuorum`.
