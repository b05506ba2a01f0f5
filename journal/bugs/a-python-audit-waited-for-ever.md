# An audit in Python waited for ever

**Found by** a tester of the fixes.

**Symptom.** A firewall forgot the connection of an `audit` that was under way, and passed new ones. Neither the blocking client nor that for asyncio ever returned, and their sockets had no timer.

**Cause.** An audit may rightly take long, so it is awaited for as long as its node answers on other connections. Python, unlike Go, does not turn TCP's keepalive on.

**Fix.** The client turns it on, and asks again after about 15 s.

**Cost.** A packet every five seconds while an audit waits.

**Tests.** `test_an_audit_has_the_system_probe_its_connection`.
