/** What a process practises on, so that its first real request finds its code loaded. */
package dev.mayfly.client.rehearsal;
