select cast(n as bigint) as n from shop.texts
