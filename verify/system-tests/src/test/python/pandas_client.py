"""pandas and SQLAlchemy on Trino's Python client, which TrinoClientsTest runs: URL CERTIFICATE."""

import os
import sys
from urllib.parse import urlsplit

import pandas as pd
import sqlalchemy as sa

url, certificate = sys.argv[1:]
engine = sa.create_engine(
    f"trino://ana:{os.environ['ANA']}@{urlsplit(url).netloc}/mayfly/sales",
    connect_args={"verify": certificate},
)
frame = pd.DataFrame(
    {
        "id": [1, 2, 3],
        "city": ["Oslo", "it's ?", None],
        "price": [0.5, None, 2.0],
        "paid": [True, False, True],
        "seen": pd.to_datetime(["2027-01-04 05:06:07", None, "2027-01-05 00:00:00"]),
    }
)

frame.head(1).to_sql("frame", engine, index=False)
frame.head(2).to_sql("frame", engine, index=False, if_exists="replace", method="multi")
frame.tail(1).to_sql("frame", engine, index=False, if_exists="append")
pd.testing.assert_frame_equal(pd.read_sql("SELECT * FROM frame ORDER BY id", engine), frame)
pd.testing.assert_frame_equal(
    pd.read_sql_table("frame", engine).sort_values("id", ignore_index=True),
    frame,
    check_dtype=False,
)

table = sa.Table("frame", sa.MetaData(), autoload_with=engine)
with engine.begin() as connection:
    assert connection.execute(table.update().where(table.c.id < 3).values(price=7)).rowcount == 2
    assert connection.execute(table.delete().where(table.c.city == "it's ?")).rowcount == 1
    total = sa.select(table.c.paid, sa.func.sum(table.c.price)).where(table.c.id.in_([1, 2, 3]))
    assert connection.execute(total.group_by(table.c.paid).limit(5)).all() == [(True, 9.0)]
    second = sa.select(table.c.id).order_by(table.c.id).offset(1).limit(1)
    assert connection.execute(second).all() == [(3,)]
    connection.execute(sa.text("CREATE VIEW cities AS SELECT city FROM frame"))
    connection.execute(sa.text("COMMENT ON TABLE frame IS 'From pandas'"))

catalog = sa.inspect(engine)
assert "sales" in catalog.get_schema_names()
assert "frame" in catalog.get_table_names()
assert "cities" in catalog.get_view_names()
assert "city" in catalog.get_view_definition("cities")
assert catalog.get_table_comment("frame") == {"text": "From pandas"}
assert not catalog.has_table("nothing")
