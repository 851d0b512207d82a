/**
 * Where an attempt's time goes. It only measures, and nothing in the worker acts on what it finds.
 */
package dev.mayfly.worker.account;
