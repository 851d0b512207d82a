/**
 * Moves rows between stages. A segment is one object with its rows in order of their keys' buckets,
 * and its note says where each bucket lies, so any range of buckets takes one request.
 *
 * <p>The rest of the engine writes through {@link dev.mayfly.operators.exchange.ExchangeWriter},
 * reads through {@link dev.mayfly.operators.exchange.ExchangeSource} and {@link
 * dev.mayfly.operators.exchange.Inlet}, and plans with {@link
 * dev.mayfly.operators.exchange.Contents}.
 */
package dev.mayfly.operators.exchange;
