# Flink summed wrongly after a dead letter, and died of the year 10000

An invoice went from 100 to 12.505, which was set aside, and then to 150. The last record's `before` had a null amount, so the guide's
job never took off the 100, and gave 350 for 250. The sink cannot know which version a reader saw last, but Flink can: the guide's table now
has a primary key, and Flink keeps each key's last row.

`9999-12-31T23:59:59-05:00` is in the year 10000 in UTC. Go writes that year without the sign that ISO 8601 and Java's parsers want.

Test: `TestTheGuidesFlinkJobSurvivesADeadLetterAndTheLastDayOfTime`, in a real Flink.
