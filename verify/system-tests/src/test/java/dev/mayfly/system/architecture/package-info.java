/** Rules for which code may use which, checked on the compiled classes. */
package dev.mayfly.system.architecture;
