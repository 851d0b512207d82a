/** The catalog as statements see it: names, stored definitions and the tables that list them. */
package dev.mayfly.catalogs.reading;
