"""Works with Trino's client and with Mayfly's package until a file appears: URL FOLDER.

GatewayFaultsTest runs it. It makes a file in the folder after each round.
"""

import os
import sys
from datetime import timedelta
from pathlib import Path

import trino

import mayfly

url, folder, token = sys.argv[1], Path(sys.argv[2]), os.environ["ANA"]
package = mayfly.Gateway(url, token, schema="s", patience=timedelta(minutes=10))
cursor = trino.dbapi.connect(
    url,
    user="ana",
    http_headers={"Authorization": "Bearer " + token},
    schema="s",
    max_attempts=20,
    legacy_prepared_statements=False,
).cursor()

package.execute("CREATE TABLE visits (n integer, times integer)")
rounds = 0
while not (folder / "stop").exists():
    rounds += 1
    assert cursor.execute("INSERT INTO visits VALUES (?, 0)", [rounds]).fetchall() == [[1]]
    update = package.execute("UPDATE visits SET times = times + 1 WHERE n = $n", {"n": rounds})
    assert update.rows == 1
    expected = [[n + 1, 1] for n in range(rounds)]
    assert cursor.execute("SELECT * FROM visits ORDER BY n").fetchall() == expected
    assert package.query("SELECT sum(times) AS s FROM visits").to_pylist() == [{"s": rounds}]
    (folder / f"round-{rounds}").touch()
