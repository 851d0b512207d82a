/** What a planner does with a statement. Only planners load it. */
package dev.mayfly.gateway.session;
