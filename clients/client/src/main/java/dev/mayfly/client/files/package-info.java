/** Users' data in storage: finding inputs, uploading files, and reading results and logs. */
package dev.mayfly.client.files;
