/** From a job's class to a submitted job: planning, serializing, packing and uploading. */
package dev.mayfly.client.submit;
