"""Usage: iceberg_client.py URL. Reads Mayfly's tables with pyiceberg, and writes one of its own.

OtherEnginesTest makes the tables, and sets TRUSTED, UNTRUSTED and the MAYFLY_STORAGE_* variables.
"""

import os
import sys
import unittest
from datetime import date
from typing import Any

import pyarrow as pa
from pyiceberg.catalog.noop import NoopCatalog
from pyiceberg.catalog.rest import RestCatalog
from pyiceberg.exceptions import ForbiddenError, NoSuchTableError, UnauthorizedError
from pyiceberg.io.pyarrow import PyArrowFileIO
from pyiceberg.serializers import ToOutputFile
from pyiceberg.table import CommitTableResponse, Table
from pyiceberg.table.metadata import new_table_metadata
from pyiceberg.table.update import update_table_metadata

STORE = {
    "s3.endpoint": os.environ["MAYFLY_STORAGE_ENDPOINTS"].split(",")[0],
    "s3.region": os.environ["MAYFLY_STORAGE_REGION"],
    "s3.access-key-id": os.environ["MAYFLY_STORAGE_ACCESS_KEY"],
    "s3.secret-access-key": os.environ["MAYFLY_STORAGE_SECRET_KEY"],
}
FOLDER = f"s3://{os.environ['MAYFLY_STORAGE_BUCKET']}/python"
check = unittest.TestCase()


class FileCatalog(NoopCatalog):
    """Commits by writing a metadata file."""

    def commit_table(self, table: Table, requirements: Any, updates: Any) -> CommitTableResponse:
        metadata = update_table_metadata(table.metadata, updates)
        location = f"{FOLDER}/metadata/last.metadata.json"
        ToOutputFile.table_metadata(metadata, table.io.new_output(location), overwrite=True)
        return CommitTableResponse(metadata=metadata, metadata_location=location)


def connect(token: str) -> RestCatalog:
    return RestCatalog("mayfly", uri=sys.argv[1], token=token, **STORE)


trusted = connect(os.environ["TRUSTED"])
check.assertIn(("shop",), trusted.list_namespaces())
check.assertEqual(trusted.list_namespaces("shop"), [])
check.assertFalse(trusted.namespace_exists("nowhere"))
check.assertEqual([name for _, name in trusted.list_tables("shop")], ["a b/é+", "inbox", "orders"])
check.assertEqual(len(trusted.load_table(("shop", "a b/é+")).scan().to_arrow()), 0)
orders = trusted.load_table("shop.orders")
rows = orders.scan(row_filter="day >= '2027-01-02'").to_arrow()
check.assertEqual(rows.to_pylist(), [{"id": 3, "day": date(2027, 1, 2), "tags": ["é"]}])
check.assertRaisesRegex(NotImplementedError, "DELETE", trusted.drop_table, "shop.orders")

untrusted = connect(os.environ["UNTRUSTED"])
check.assertEqual(untrusted.list_tables("shop"), [("shop", "inbox"), ("shop", "orders")])
check.assertEqual(untrusted.load_table("shop.orders").schema(), orders.schema())
check.assertTrue(untrusted.table_exists("shop.inbox"))
check.assertRaises(ForbiddenError, untrusted.load_table, "shop.inbox")
check.assertFalse(untrusted.table_exists(("shop", "a b/é+")))
check.assertRaises(NoSuchTableError, untrusted.load_table, ("shop", "a b/é+"))
check.assertRaises(NoSuchTableError, untrusted.load_table, "shop.shown")
check.assertRaises(UnauthorizedError, connect, "wrong")

empty = new_table_metadata(orders.schema(), orders.spec(), orders.sort_order(), FOLDER)
own = Table(("python", "copy"), empty, "", PyArrowFileIO(STORE), FileCatalog("files"))
own.append(pa.concat_tables([orders.scan().to_arrow(), rows]))
own.delete("id = 1")
own.update_schema().rename_column("id", "number").commit()
