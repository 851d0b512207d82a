/**
 * A cluster of local processes, kept in one folder. Start at {@link
 * dev.mayfly.cluster.LocalCluster}. It knows the roles only by their command lines, and has no
 * process of its own: the folder's files are all the state there is.
 */
package dev.mayfly.cluster;
