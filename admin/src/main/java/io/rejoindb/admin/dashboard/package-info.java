/** The web server of {@code rejoindb dashboard}. The page is in the resources of this package. */
package io.rejoindb.admin.dashboard;
