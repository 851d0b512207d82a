"""The statements that make the seeded tables of everyday.sql."""

import json
from collections.abc import Iterator
from datetime import UTC, datetime, timedelta
from random import Random

START = datetime(2024, 2, 20, tzinfo=UTC)
USERS = 60
COLUMNS = {
    "users": "user_id bigint, email varchar, plan varchar, zone varchar",
    "invoices": """id bigint, user_id bigint, issued date, paid_at timestamp(6), status varchar,
        amount decimal(12, 2), tax_rate decimal(4, 3), currency varchar, months integer""",
    "events": """id bigint, user_id bigint, session_id varchar, ts timestamp(6), dt varchar,
        epoch_ms bigint, name varchar, url varchar, referrer varchar, load_ms integer,
        device row(os varchar, browser varchar, mobile boolean),
        geo row(country varchar, city varchar), tags array(varchar), props map(varchar, varchar),
        items array(row(sku varchar, qty integer, price decimal(8, 2))), payload varchar""",
}


def one_of(random: Random, *texts: str | None) -> str:
    text = random.choice(texts)
    return "NULL" if text is None else f"'{text}'"


def timestamp(time: datetime) -> str:
    return f"TIMESTAMP '{time:%Y-%m-%d %H:%M:%S.%f}'"


def users(random: Random) -> Iterator[list[object]]:
    for user in range(USERS):
        yield [
            user,
            one_of(random, f"User{user}@example.com", f"zoë{user}@example.org"),
            one_of(random, "free", "pro", "team", None),
            one_of(random, "UTC", "America/Los_Angeles", "Asia/Kolkata", "Europe/Berlin"),
        ]


def invoices(random: Random) -> Iterator[list[object]]:
    for invoice in range(300):
        issued = START + timedelta(days=random.randrange(-80, 120))
        status = random.choice(["paid", "paid", "open", "refunded"])
        paid = issued + timedelta(seconds=random.randrange(3_000_000))
        yield [
            invoice,
            random.randrange(USERS - 5),
            f"DATE '{issued:%Y-%m-%d}'",
            "NULL" if status == "open" else timestamp(paid),
            f"'{status}'",
            f"{random.uniform(1, 3000):.2f}",
            random.choice(["0.000", "0.075", "0.190"]),
            one_of(random, "USD", "EUR", "GBP"),
            random.choice([1, 3, 12]),
        ]


def details(random: Random, time: datetime) -> list[object]:
    path = random.choice(["/", "/cart", "/search", f"/product/{random.randrange(20)}"])
    query = random.choice(["", "?utm_source=mail", "?q=Red+Shoes%20&utm_source=ads", "?q=%C3%A9"])
    keys = ["lang", "variant", "value"][: random.randint(1, 3)]
    values = [random.choice(each) for each in (["en", "de"], "AB", ["12", "3.5", "n/a", ""])]
    items = [
        f"ROW('{sku}', {random.randint(1, 3)}, {random.uniform(10, 99):.2f})"
        for sku in random.sample(["A1", "A2", "b3", "c4"], random.randrange(4))
    ]
    payload = {
        "campaign": {"source": random.choice(["ads", "mail", None]), "cost": random.random()},
        "scroll": random.randrange(100),
        "experiments": random.sample(["x", "y", "z"], random.randrange(3)),
        "sent": f"{time:%Y-%m-%dT%H:%M:%S}" + random.choice(["Z", ".250+02:00"]),
    }
    return [
        one_of(random, "view", "view", "view", "click", "cart", "purchase"),
        f"'https://shop.example.com{path}{query}'",
        one_of(random, "https://Google.example/?q=a", "http://news.example:81/a", "", None),
        "NULL" if random.random() < 0.05 else random.randrange(20, 3500),
        f"ROW({one_of(random, 'iOS', 'Linux', None)}, {one_of(random, 'Firefox', 'aBot')},"
        f" {random.random() < 0.5})",
        f"ROW({one_of(random, 'US', 'DE', 'BR')}, {one_of(random, 'São Paulo', 'Köln', None)})",
        f"ARRAY{random.sample(['promo', 'sale', 'new', 'beta'], random.randrange(4))}",
        f"MAP(ARRAY{keys}, ARRAY{values[: len(keys)]})",
        f"ARRAY[{', '.join(items)}]",
        f"'{json.dumps(dict(random.sample(list(payload.items()), 3)))}'",
    ]


def events(random: Random) -> Iterator[list[object]]:
    for session in range(200):
        user = "NULL" if session % 25 == 0 else random.randrange(USERS)
        time = START + timedelta(seconds=random.randrange(45 * 86400))
        for step in range(random.randint(1, 6)):
            time += timedelta(milliseconds=random.randrange(2_400_000))
            when = [timestamp(time), f"'{time:%Y-%m-%d}'", round(time.timestamp() * 1000)]
            yield [session * 10 + step, user, f"'s{session}'", *when, *details(random, time)]


def statements() -> Iterator[str]:
    for table in (users, invoices, events):
        name = table.__name__
        yield f"DROP TABLE IF EXISTS {name}"
        yield f"CREATE TABLE {name} ({COLUMNS[name]})"
        rows = [f"({', '.join(map(str, row))})" for row in table(Random(1))]
        for first in range(0, len(rows), 150):
            yield f"INSERT INTO {name} VALUES {', '.join(rows[first : first + 150])}"
