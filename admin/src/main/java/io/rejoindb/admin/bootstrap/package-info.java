/** The file that permits the creation of a batch of groups, once. */
package io.rejoindb.admin.bootstrap;
