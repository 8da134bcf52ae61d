/** Administrator operations. Each can be interrupted and run again. */
package io.rejoindb.admin.operation;
