"""Usage: loads.py GATEWAY STORE REGION ACCESS_KEY SECRET_KEY.

Loads a file as an analyst, and reads the table with pyiceberg. GatewayLoadsTest prepares both, and
sets ADMIN and ANA.
"""

import os
import sys
import unittest

from pyiceberg.catalog.rest import RestCatalog

import mayfly

os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
check = unittest.TestCase()
url, endpoints, region, access_key, secret_key = sys.argv[1:]

ana = mayfly.Gateway(url, os.environ["ANA"], schema="web")
first = ana.execute("COPY INTO t FROM raw", key="load")
check.assertEqual((first.type, first.rows, first.files), ("COPY INTO", 2, 1))
repeat = ana.execute("COPY INTO t FROM raw", key="load")
check.assertEqual((repeat.rows, repeat.files, repeat.repeat), (2, 1, True))
check.assertEqual(ana.execute("COPY INTO t FROM raw").files, 0)

store = {
    "s3.endpoint": endpoints.split(",")[0],
    "s3.region": region,
    "s3.access-key-id": access_key,
    "s3.secret-access-key": secret_key,
}
catalog = RestCatalog(
    "mayfly", uri=url.rstrip("/") + "/iceberg", token=os.environ["ADMIN"], **store
)
rows = catalog.load_table("web.t").scan().to_arrow()
check.assertEqual(sorted(rows["n"].to_pylist()), [1, 2, 3, 4, 5])
